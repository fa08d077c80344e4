"""`python -m qlease` is the `qlease` command."""

from qlease.cli.main import main

if __name__ == "__main__":
    main()
