"""Each combination resumes with the batches of an unbroken run, or is refused early."""

import pytest
from combinations import every, resume, sample, train
from training import on_two_ranks

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.usefixtures("failed_loaders")]


def name(combination):
    return ", ".join(map(str, combination))


@pytest.mark.parametrize("combination", sample(1, 60), ids=name)
def test_a_sample_of_combinations_on_one_rank(folders, tmp_path, combination):
    train([combination], folders, tmp_path)
    resume([combination], folders, tmp_path, 6)


@pytest.mark.large
@pytest.mark.parametrize("combination", every(), ids=name)
def test_every_combination_on_one_rank(folders, tmp_path, combination):
    train([combination], folders, tmp_path)
    resume([combination], folders, tmp_path, None if combination.workers == "none" else 3)


def resume_and_train_as_a_rank(_, to, paths, seed):
    resume(sample(seed, 8), paths, to / "one", 2)
    train(sample(seed, 8), paths, to / "two")
    resume(sample(seed, 8), paths, to / "two", 2)


@pytest.mark.parametrize(
    "seed", [2, 3, *(pytest.param(seed, marks=pytest.mark.large) for seed in range(4, 44))]
)
def test_combinations_resume_on_one_rank_or_two(folders, tmp_path, seed):
    train(sample(seed, 8), folders, tmp_path / "one")
    on_two_ranks(resume_and_train_as_a_rank, folders, tmp_path, paths=folders, seed=seed)
    resume(sample(seed, 8), folders, tmp_path / "two", 2)
