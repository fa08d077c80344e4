# A program with large counts gave 500

- Finder: the model that reran the archive's reproduction scripts. No release had this bug.
- Cause: the gateway copied the status into a dictionary to leave out the counts, and a new optional field was then an `UNSET` that JSON cannot encode.
- Fix: it encodes the status itself, with the counts unset.
- Test: `test_large_counts_are_part_of_the_program_object`, which failed.
