# For tests/trainers/test_jax.py, which so also runs the package on its oldest Python.
channels: [conda-forge]
dependencies:
  - python=3.10
  - jax=0.6.2
  - jaxlib=0.6.2=cpu*
  - numpy=2.2.6
  - typing_extensions
