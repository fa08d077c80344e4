"""Accepts or refuses a program."""
