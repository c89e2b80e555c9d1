"""Lightning loses no batch of a dataset that lies deep in a pipeline."""

import datasets
import lightning
import pytest
import torch
from torchdata.stateful_dataloader import StatefulDataLoader

from eshuf import open_folder
from eshuf.lightning import EpochCallback
from eshuf.torch import EpochDataset


def rows(dataset):
    yield from ({"batch": batch} for batch in dataset)


class Model(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.weight, self.seen = torch.nn.Parameter(torch.ones(1)), []

    def training_step(self, row):
        self.seen += row["batch"]
        return self.weight.sum()

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.1)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("maps", [(3), 0])
def test_lightning_resumes_a_pipeline_exactly_or_refuses(eshuf, tmp_path, maps):
    def fit(steps, saved):
        dataset = EpochDataset(open_folder(tmp_path / "e"), 2, tail="drop")
        pipeline = datasets.IterableDataset.from_generator(rows, gen_kwargs={"dataset": dataset})
        for _ in range(maps):
            pipeline = pipeline.map(dict)
        options = {"accelerator": "cpu", "barebones": True, "max_epochs": 1, "max_steps": steps}
        trainer = lightning.Trainer(callbacks=[EpochCallback()], **options)
        trainer.fit(
            model := Model(),
            StatefulDataLoader(pipeline, None),
            ckpt_path=saved,
            weights_only=False,
        )
        trainer.save_checkpoint(tmp_path / "saved")
        return model.seen

    eshuf.run("shuffle", "-", "-o", tmp_path / "e", input=b"".join(b"%d\n" % i for i in range(24)))
    seen = fit(5, None)
    try:
        seen += fit(-1, tmp_path / "saved")
    except RuntimeError as error:
        if "cannot resume within an epoch" not in str(error):
            raise
        return
    assert sorted(map(int, seen)) == [*range(24)], len(seen)
