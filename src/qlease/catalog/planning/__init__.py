"""One scheduler's requests and tasks, whether it runs in the catalog's leader or on a node of its own."""
