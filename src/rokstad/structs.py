"""Objects whose fields both Python and kernels read and write.

A link yields a few blocks per second, too few for NumPy, and the interpreter would spend more on
each than its search does. So the state that every block touches is in C structs, and the methods
that run for every block are kernels. Rare decisions use the same objects from Python.

| Method or property   | Called from Python | Called from a kernel     |
|----------------------|--------------------|--------------------------|
| Undecorated          | Interpreted        | Compiled into the caller |
| A kernel             | Compiled           | Compiled into the caller |
| `separate_kernel`    | Compiled           | Called through Python    |
| `interpreted_method` | Interpreted        | Called through Python    |

A call through Python takes under a microsecond. Its arguments are positional, and its annotation
gives the type of its result. It must not keep an array argument, or replace an array that its
caller is using.

Numba's `jitclass` cannot be cached on disk, and Python reads a field of a `structref` through a
kernel call. Here it reads a `ctypes` field.
"""

import ctypes
import functools
import inspect
import typing
from collections.abc import Callable
from types import NoneType, UnionType
from typing import Annotated, Any, TypeVar, cast

import numpy as np
from numba import extending, from_dtype
from numba.core import types
from numba.extending import is_jitted
from numba.np.numpy_support import as_dtype

from rokstad.arrays import INLINE_OPTIONS, allocation_free_kernel
from rokstad.struct_types import StructType, register_python_call

_Class = TypeVar("_Class", bound=type)
_Function = TypeVar("_Function", bound=Callable[..., object])
_SCALAR_TYPES = {bool: types.boolean, int: types.int64, float: types.float64}
_C_TYPES = {bool: ctypes.c_bool, int: ctypes.c_int64, float: ctypes.c_double}
# The words of Numba's array representation, besides the shape and the strides.
_ARRAY_WORDS = 5
_OVERLOAD_OPTIONS = {"jit_options": INLINE_OPTIONS, "strict": False}
# Makes a callable a method. A kernel's own `__get__` would double the cost of a call.
_bind_in_c = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object)(
    ("PyInstanceMethod_New", ctypes.pythonapi)
)
_separate_methods: set[object] = set()


def interpreted_method(function: _Function) -> _Function:
    """Let kernels call a method of a `compiled_struct` that Numba cannot, or need not, compile."""
    _separate_methods.add(function)
    return function


def separate_kernel(function: _Function) -> _Function:
    """Like `allocation_free_kernel`, for a method too large to compile again in each caller."""
    return allocation_free_kernel(interpreted_method(function))


def compiled_struct(cls: _Class) -> _Class:
    """Store the fields that the body of `cls` annotates in a C struct, which kernels can take.

    A field is a `bool`, a 64-bit `int`, a `float`, an `int | None`, a contiguous array, a struct or
    a list of structs. The first three start at zero. The others must be assigned before they are
    read, and only Python may assign them. A list must not be changed in place. Other attributes,
    and those that have a default value, are Python's.
    """
    namespace = {name: each for name, each in vars(cls).items() if name != "__weakref__"}
    namespace.pop("__dict__", None)
    namespace |= {name: _bind_in_c(each) for name, each in namespace.items() if is_jitted(each)}
    namespace |= {
        "__new__": _create_struct,
        "__reduce__": _reduce_struct,
        "__setstate__": _restore_struct,
    }
    # Python reads a slot much faster than a default that it has to find in the class.
    defaults = {
        name: namespace.pop(name) for name in inspect.get_annotations(cls) & namespace.keys()
    }
    namespace |= {"__slots__": (*defaults, "__dict__"), "python defaults": defaults}
    c_fields: list[tuple[str, Any]] = [("python object", ctypes.c_void_p)]
    fields = {}
    for name, annotation in inspect.get_annotations(cls).items():
        if name in defaults:
            continue
        field_type, c_name, c_type = _get_type(annotation), name, _C_TYPES.get(annotation)
        if c_type is None:
            word_count = 1 + isinstance(field_type, types.Optional)
            if isinstance(field_type, types.Array):
                word_count = _ARRAY_WORDS + 2 * field_type.ndim
            c_name, c_type = f"{name} words", ctypes.c_int64 * word_count
            namespace[name] = _Reference(name, field_type)
        c_fields.append((c_name, c_type))
        fields[name] = c_name, field_type
    # At each call, Numba hashes the buffer format of an argument. That of a union is one letter.
    body = type("Body", (ctypes.Structure,), {"_fields_": c_fields})
    union = type("Union", (ctypes.Union,), {"_anonymous_": ["c b"], "_fields_": [("c b", body)]})
    namespace |= {"_anonymous_": ["c u"], "_fields_": [("c u", union)]}
    namespace |= {"__hash__": object.__hash__}
    bases = [each for each in cls.__bases__ if each is not object]
    if bases:  # They have a dictionary already.
        namespace["__slots__"] = tuple(defaults)
    struct: Any = type(cls.__name__, (*bases, ctypes.Structure), namespace)
    # The kernel cache pickles this class by its qualified name.
    struct.NumbaType = type("NumbaType", (StructType,), {"__module__": cls.__module__})
    struct.NumbaType.__qualname__ = f"{cls.__qualname__}.NumbaType"
    struct.NumbaType.class_path = f"{cls.__module__}:{cls.__qualname__}"
    struct.NumbaType.layout = {
        name: (getattr(struct, c_name).offset, field_type)
        for name, (c_name, field_type) in fields.items()
    }
    struct._numba_type_ = struct.NumbaType()
    extending.typeof_impl.register(struct)(lambda *_: struct._numba_type_)
    extending.register_model(struct.NumbaType)(extending.models.OpaqueModel)
    for name, member in inspect.getmembers_static(cls):
        if not name.startswith("__"):
            _register_member(struct.NumbaType, name, member)
    return cast(_Class, struct)


def compiled_tuple(cls: _Class) -> _Class:
    """Let kernels call the public methods of the named tuple `cls`."""

    def register_method(name: str, function: Callable[..., object]) -> None:
        @functools.wraps(function)
        def select_function(tuple_type: Any, *_: object, **_keywords: object) -> object:
            return function if tuple_type.instance_class is cls else None

        extending.overload_method(types.BaseNamedTuple, name, **_OVERLOAD_OPTIONS)(select_function)

    for name, function in inspect.getmembers(cls, inspect.isfunction):
        if not name.startswith("_"):
            register_method(name, function)
    return cls


def _get_type(annotation: Any) -> types.Type:
    """Return Numba's type for the annotation of a field or a result."""
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if annotation in (None, NoneType):
        return types.none
    if origin is None:
        return _SCALAR_TYPES.get(annotation) or annotation._numba_type_
    if origin is UnionType:
        return types.Optional(_get_type(arguments[0]))
    if origin is tuple:
        return types.Tuple.from_types(list(map(_get_type, arguments)))
    if origin is Annotated:
        return _get_type(arguments[0]).copy(ndim=arguments[1])
    if origin is list:
        return types.Array(_get_type(arguments[0]), 1, "C")
    return types.Array(from_dtype(np.dtype(typing.get_args(arguments[1])[0])), 1, "C")


def _register_member(type_class: type[StructType], name: str, member: Any) -> None:
    if isinstance(member, property):
        extending.overload_attribute(type_class, name, **_OVERLOAD_OPTIONS)(
            lambda _self: member.fget
        )
    elif not inspect.isfunction(function := getattr(member, "py_func", member)):
        return
    elif function in _separate_methods:
        register_python_call(
            type_class, name, lambda: _get_type(function.__annotations__["return"])
        )
    else:
        select_function = functools.wraps(function)(lambda *_, **_keywords: function)
        extending.overload_method(type_class, name, **_OVERLOAD_OPTIONS)(select_function)


def _create_struct(cls: Any, *_arguments: object, **_keywords: object) -> object:
    instance = ctypes.Structure.__new__(cls)
    setattr(instance, "python object", id(instance))
    for name, value in getattr(cls, "python defaults").items():
        setattr(instance, name, value)
    return instance


def _reduce_struct(instance: Any) -> tuple[object, ...]:
    """Return what `copy` and `pickle` need. Its addresses are not part of a struct's state."""
    layout = instance.NumbaType.layout
    scalars = (name for name, (_, each) in layout.items() if each in _SCALAR_TYPES.values())
    names = *scalars, *getattr(instance, "python defaults"), *vars(instance)
    state = {name: getattr(instance, name) for name in names if name.isidentifier()}
    return _create_struct, (type(instance),), state


def _restore_struct(instance: Any, state: dict[str, object]) -> None:
    for name, value in state.items():
        setattr(instance, name, value)


class _Reference:
    """A field that holds a Python object, and its representation for kernels.

    It has no `__get__`, so Python reads the instance's dictionary directly.
    """

    def __init__(self, name: str, field_type: types.Type) -> None:
        self._name, self._c_name, self._type = name, f"{name} words", field_type
        item_type = getattr(field_type, "dtype", None)
        is_array = item_type and not isinstance(item_type, StructType)
        self._layout = (as_dtype(item_type), field_type.ndim, True) if is_array else None

    def __set__(self, instance: Any, value: Any) -> None:
        if self._layout:
            if (actual := (value.dtype, value.ndim, value.flags.c_contiguous)) != self._layout:
                raise TypeError(f"{self._name} must be an {self._type}, got {actual}")
            words = _list_words(value)
        elif isinstance(self._type, StructType):
            words = (self._get_address(self._type, value),)
        elif isinstance(self._type, types.Optional):
            words = value or 0, value is not None
        else:
            addresses = np.array([self._get_address(self._type.dtype, each) for each in value], int)
            vars(instance)[f"{self._name} addresses"], words = addresses, _list_words(addresses)
        setattr(instance, self._c_name, words)
        vars(instance)[self._name] = value

    def _get_address(self, struct_type: StructType, value: Any) -> int:
        if getattr(value, "_numba_type_", None) is not struct_type:
            raise TypeError(f"{self._name} must hold a {struct_type}, got {type(value).__name__}")
        return ctypes.addressof(value)


def _list_words(array: Any) -> tuple[int, ...]:
    """Return Numba's representation of an `array` that is not reference-counted."""
    return 0, 0, array.size, array.itemsize, array.ctypes.data, *array.shape, *array.strides
