"""Divides an epoch among the ranks of a trainer, and keeps the trainer's place."""
