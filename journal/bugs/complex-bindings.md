# Complex NumPy bindings ran as their real parts

A lead of an independent model, reading the client. `float` and `asarray` refuse a Python `complex`, but only warn of a NumPy one, so a batch ran with other angles than were passed.
A value with an imaginary part is now refused with its point. One without, such as an eigenvalue, is accepted as before.

Test: `test_complex_binding_is_refused_unless_it_is_real`.
