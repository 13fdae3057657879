"""A sample store of each released format, as an archive, and the script that makes one (`python -m stores.make`).

An archive has:

    folder/        the store and the key of a cluster that ran on a folder, and was killed
    bucket/        the same of a cluster on a bucket: its objects, its key, and the value of its log in etcd
    backup/        a backup of the first
    contents.json  what the clusters were told and what they showed, so that a sample outlives changes of the script

An archive is never made again once its format is released.
"""
