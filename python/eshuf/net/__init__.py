"""Speaks HTTP to coordinators and workers."""
