# A swept noise key left overridden devices alone

- Finder: an independent model, testing sweeps on a calibrated testbed.
- Symptom: `--vary initial_fidelity=0.7,0.8,0.9` gave 0.97 three times on the virtual clock, and the varied values with `--url`.
- Cause: a private cluster changed the testbed's default, and a shared one sent `noise`, which replaces overrides too.
- Fix: a key of `noise` replaces the overrides on every engine. Any other key keeps the meaning that it has in a file, because an override may make a repeater or a hub, and the sweep warns of such devices.
- Cost: a sweep of noise on a testbed with overrides gives other values than before.
- Test: `test_swept_noise_replaces_overrides_and_another_key_warns_of_them`.
