"""Hugging Face's own Trainer would divide and resume batches wrongly, so it is refused."""

import pytest

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("ignore_data_skip", [False, True])
@pytest.mark.parametrize("resumes", [False, True])
@pytest.mark.parametrize("given", ["dataset", "the only rank", "loader", "follow"])
def test_hugging_faces_trainer_is_refused(epochs, tmp_path, given, resumes, ignore_data_skip):
    transformers = pytest.importorskip("transformers")
    import torch

    from eshuf.torch import Bookmark, EpochDataset, EpochLoader

    class Model(torch.nn.Linear):
        def forward(self, records):
            seen.append(records)
            return {"loss": self.weight.sum()}

    def trainer_of(dataset, steps):
        options = {"use_cpu": True, "report_to": [], "remove_unused_columns": False}
        arguments = transformers.TrainingArguments(
            tmp_path, max_steps=steps, ignore_data_skip=ignore_data_skip, **options
        )
        return transformers.Trainer(Model(1, 1), arguments, collate, dataset)

    def collate(records):
        return {"records": torch.tensor([len(records)])}

    seen = []
    if resumes:
        trainer_of(range(100), 1).train()
        seen.clear()
    division = {"rank": 0, "ranks": 1} if given == "the only rank" else {}
    trainer = trainer_of(dataset := EpochDataset(epochs[0], 10, tail="drop", **division), 3)
    if given in ("loader", "follow"):
        loader = EpochLoader(dataset, collate)
        trainer.get_train_dataloader = lambda: (
            Bookmark().follow(loader) if given == "follow" else loader
        )
    with pytest.raises(RuntimeError, match="EpochTrainer"):
        trainer.train(resume_from_checkpoint=resumes)
    assert not seen
