"""The front end for Stim circuit text."""
