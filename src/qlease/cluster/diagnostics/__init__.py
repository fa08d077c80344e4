"""The measurements of `qlease doctor`."""
