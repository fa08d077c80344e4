"""Moves closed programs to an object store, and reads and deletes them there; see journal/archive.md.

bundles       the objects
periods       the rows that point to them, by time and by user
index         the rows that point to them, by program ID
reader        reads through those rows
fetcher       fills the reader's cache off the event loop
verification  has a majority of the replicas read each new object
uploads       writes a bundle
registry      the objects that identify the store and the owners of bundles
ownership     checks those, and takes bundles over
writer        commits rows
eraser        the leader's jobs for deleted programs
archiver      runs all jobs, and moves programs and tombstones
service       connects all of that to a replica
"""
