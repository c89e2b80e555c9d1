"""The lint that refuses literal durations, and the one time that tests can scale."""

import runpy

import pytest

from harness import ROOT, Eshuf

literals = runpy.run_path(str(ROOT / "scripts/check_times.py"))["literals"]


@pytest.mark.parametrize(
    "code",
    [
        "constexpr Duration kPause = 1s;",
        "co_await host.Sleep(250ms);",
        "return 1.5min;",
        "const Duration limit = 21ms + (1s * count);",
        "constexpr std::chrono::seconds kPause{5};",
        "sleep_for(std::chrono::milliseconds(100));",
        "constexpr FixedDuration kFact = 2s; constexpr Duration kGuess = 3s;",
    ],
)
def test_a_literal_is_found_with_its_line(code):
    assert [line for line, _ in literals(f"// 5s\n{code}\n")] == [2]


@pytest.mark.parametrize(
    "code",
    [
        "constexpr Duration kPause = 2 * kSlowPoll;",
        "constexpr FixedDuration kLinger =\n    2s;",
        "return left > 0s ? left / 1ms : 1s * seconds;",
        'Describe("such as 90min or 12h");',
    ],
)
def test_units_and_fixed_times_pass(code):
    assert not list(literals(code))


@pytest.mark.parametrize(("percent", "seconds"), [(None, 120), ("25", 30)])
def test_the_outage_that_is_tolerated_can_be_scaled(percent, seconds):
    eshuf = Eshuf(ESHUF_TEST_OUTAGE_PERCENT=percent) if percent else Eshuf()
    assert f"--patience UINT={seconds} " in eshuf.run("cat", "--help").decode()


@pytest.mark.parametrize("percent", ["19", "101", "half", ""])
def test_a_bad_scale_is_refused(percent):
    eshuf = Eshuf(ESHUF_TEST_OUTAGE_PERCENT=percent)
    assert "ESHUF_TEST_OUTAGE_PERCENT" in eshuf.fail("cat", "--help")
