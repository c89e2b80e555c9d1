# The tools that scripts/test and the documentation's pictures need. scripts/tools installs them.
# Their versions are fixed, so that a new release of one cannot change the verdict on the same code.
channels: [conda-forge]
dependencies:
  - python=3.11
  - accelerate=1.13.0
  - aiohttp=3.14.3
  - botocore=1.43.107
  - cryptography=50.0.2
  - datasets=5.0.1
  - fsspec=2026.6.0
  - kubernetes-helm=4.2.0
  - lightning=2.6.6
  - matplotlib-base=3.11.2
  - minio-server=2025.01.20.14.49.07
  - mypy=2.3.0
  - numpy=2.4.6
  - pip
  - pyarrow=25.0.0
  - pytest=9.1.1
  - pytest-timeout=2.4.0
  - pytest-xdist=3.8.0
  - python-duckdb=1.5.1
  - pytorch=2.13.0=cpu_generic*
  - ruff=0.16.9
  - scipy=1.17.1
  - setuptools
  - torchdata=0.11.0
  - transformers=5.17.0
  - webdataset=1.0.2
  - zstandard=0.25.0
