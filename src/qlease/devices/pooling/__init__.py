"""The devices under the `reserve-after-herald` policy."""
