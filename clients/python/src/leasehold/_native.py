"""The functions of `leasehold.h`, which documents them."""

import ctypes
import os
import sys
from ctypes import POINTER, c_bool, c_char_p, c_size_t, c_uint32, c_uint64, c_void_p
from pathlib import Path
from typing import Any, Final

# `LeaseholdEventKind`.
RESULT, ERROR, APPLIED, COMMITTED, FAILED, NOTICE = range(6)


class NativeEvent(ctypes.Structure):
    """`LeaseholdEvent`."""

    _fields_ = (
        ("kind", c_uint32),
        ("is_sequence_exact", c_bool),
        ("id", c_uint64),
        ("first", c_uint64),
        ("last", c_uint64),
        ("delegation", c_uint64),
        ("sequence", c_uint64),
        ("height", c_uint64),
        ("value", c_void_p),
    )


def _find_library() -> str:
    names = {"win32": "leasehold_ffi.dll", "darwin": "libleasehold_ffi.dylib"}
    bundled_path = Path(__file__).with_name(names.get(sys.platform, "libleasehold_ffi.so"))
    path = os.environ.get("LEASEHOLD_LIBRARY") or str(bundled_path)
    if not os.path.isfile(path):
        raise ImportError(
            f"the native library {path} does not exist: install the package from a wheel, "
            "or set LEASEHOLD_LIBRARY to the library's path"
        )
    return path


# Releasing the interpreter's lock for a short call would let another thread keep it for 5 ms.
_NONBLOCKING: Final = ctypes.PyDLL(_find_library())
_BLOCKING: Final = ctypes.CDLL(_find_library())


def _bind_function(
    name: str, result: Any, *parameters: Any, library: ctypes.CDLL = _NONBLOCKING
) -> Any:
    function = library[f"leasehold_{name}"]
    function.restype, function.argtypes = result, parameters
    return function


_EVENT: Final = POINTER(NativeEvent)

create_client = _bind_function("create_client", c_void_p, c_void_p, library=_BLOCKING)
free_client = _bind_function("free_client", None, c_void_p, library=_BLOCKING)
wait_for_freed_clients = _bind_function(
    "wait_for_freed_clients", c_bool, c_uint32, library=_BLOCKING
)
wait_for_event = _bind_function("poll_event", _EVENT, c_void_p, c_uint32, library=_BLOCKING)
poll_event = _bind_function("poll_event", _EVENT, c_void_p, c_uint32)
take_last_error = _bind_function("take_last_error", c_void_p)
start_call = _bind_function("start_call", c_uint64, c_void_p, c_uint64, c_char_p, c_void_p)
call = _bind_function("call_reentrant", c_void_p, c_void_p, c_uint64, c_char_p, c_void_p)
release = _bind_function("release", None, c_void_p, c_uint64)
submit = _bind_function(
    "submit", c_uint64, c_void_p, c_uint64, c_char_p, c_size_t, c_char_p, c_size_t
)

create_boolean = _bind_function("create_boolean", c_void_p, c_bool)
create_integer = _bind_function("create_integer", c_void_p, c_uint64)
create_text = _bind_function("create_text", c_void_p, c_char_p, c_size_t)
create_bytes = _bind_function("create_bytes", c_void_p, c_char_p, c_size_t)
create_list = _bind_function("create_list", c_void_p)
create_map = _bind_function("create_map", c_void_p)
append_item = _bind_function("append_item", None, c_void_p, c_void_p)
set_field = _bind_function("set_field", None, c_void_p, c_char_p, c_void_p)
free_value = _bind_function("free_value", None, c_void_p)

get_kind = _bind_function("get_kind", c_uint32, c_void_p)
get_integer = _bind_function("get_integer", c_uint64, c_void_p)
get_bytes = _bind_function("get_bytes", c_void_p, c_void_p)
get_length = _bind_function("get_length", c_size_t, c_void_p)
get_item = _bind_function("get_item", c_void_p, c_void_p, c_size_t)
get_field_name = _bind_function("get_field_name", c_char_p, c_void_p, c_size_t)
