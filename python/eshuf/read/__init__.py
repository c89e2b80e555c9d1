"""Reads an epoch's records from a cluster, a folder or S3."""
