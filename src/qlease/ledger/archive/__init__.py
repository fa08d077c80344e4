"""Moves closed programs to an object store, and reads and deletes them there; see journal/archive.md.

bundles       the objects
periods       the rows that point to them, by time and by user
index         the rows that point to them, by program ID
reader        reads through those rows
fetcher       fills the reader's cache off the event loop
verification  has a majority of the replicas read each new object
uploads       writes a bundle
archiver      the leader's jobs that change objects and rows
service       connects all of that to a replica
"""
