# The whole day on one machine
