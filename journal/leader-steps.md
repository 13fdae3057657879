# The leader's steps
