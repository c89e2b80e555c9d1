"""Makes a system call of a child process fail."""

import ctypes
import platform
import struct


def call_answers(call, code, first_argument_above=0):
    """For `preexec_fn`: a seccomp filter makes the call do nothing, and give this errno."""
    numbers = {
        "x86_64": {"close": 3, "flock": 73, "rename": 82},
        "aarch64": {"close": 57, "flock": 32, "rename": 38},
    }
    load, jump_if_equal, jump_if_above, answer = 0x20, 0x15, 0x25, 0x06
    number_offset, first_argument_offset = 0, 16
    steps = [
        (load, 0, 0, number_offset),
        (jump_if_equal, 0, 3, numbers[platform.machine()][call]),
        (load, 0, 0, first_argument_offset),
        (jump_if_above, 0, 1, first_argument_above),
        (answer, 0, 0, 0x00050000 | code),
        (answer, 0, 0, 0x7FFF0000),
    ]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    prctl = ctypes.CDLL(None).prctl

    def install():
        set_no_new_privileges, set_seccomp, filter_mode = 38, 22, 2
        assert prctl(set_no_new_privileges, 1, 0, 0, 0) == 0
        described = struct.pack("HP", len(steps), ctypes.addressof(program))
        assert prctl(set_seccomp, filter_mode, described, 0, 0) == 0

    return install
