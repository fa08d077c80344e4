# `PUT /v1/testbed` kept the links of `reference`

- Finder: an independent model, testing the HTTP API.
- Symptom: `{"processor_count": 100}` installed 180 links, and four processors had none. The same key in a file gave a grid.
- Cause: the route decoded the struct itself, without the parser of files.
- Fix: it calls `parse_testbed`.
- Cost: none.
- Test: `test_testbed_update_gives_processor_count_the_grid_of_a_file`.
