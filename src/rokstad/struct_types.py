"""Teaches Numba to read, write and call the objects of `rokstad.structs`."""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import extending
from numba.core import cgutils, types
from numba.core.typing import templates
from numba.np.numpy_support import as_dtype

_POINTER, _C_INT = cgutils.voidptr_t, ir.IntType(32)


class StructType(types.Type):  # type: ignore[misc]
    """A pointer to a struct, whose first word points to its Python object.

    Each struct class has its own subclass, which its methods are registered for.
    """

    # The class, as `pkgutil.resolve_name` takes it.
    class_path: str
    # By field: its offset in bytes, and its type.
    layout: dict[str, tuple[int, types.Type]]

    def __init__(self) -> None:
        super().__init__(self.class_path.partition(":")[2])


@templates.infer_getattr
class _FieldTypes(templates.AttributeTemplate):  # type: ignore[misc]
    key = StructType

    def generic_resolve(self, struct_type: StructType, name: str) -> types.Type | None:
        return struct_type.layout[name][1] if name in struct_type.layout else None


def _locate_field(
    context: Any, builder: Any, struct_type: StructType, pointer: Any, name: str
) -> tuple[types.Type, Any]:
    offset, field_type = struct_type.layout[name]
    address = builder.gep(pointer, [cgutils.intp_t(offset)], inbounds=True)
    return field_type, builder.bitcast(address, context.get_data_type(field_type).as_pointer())


def _load_field(
    context: Any, builder: Any, struct_type: StructType, pointer: Any, name: str
) -> Any:
    field_type, address = _locate_field(context, builder, struct_type, pointer, name)
    return context.unpack_value(builder, field_type, address)


def _store_field(context: Any, builder: Any, signature: Any, values: Any, name: str) -> None:
    field_type, address = _locate_field(context, builder, signature.args[0], values[0], name)
    if not isinstance(field_type, types.Number | types.Boolean):
        raise TypeError(f"a kernel can assign only scalar fields, got {name!r}")
    value = context.cast(builder, values[1], signature.args[1], field_type)
    context.pack_value(builder, field_type, value, address)


def _load_first_word(builder: Any, pointer: Any) -> Any:
    return builder.load(builder.bitcast(pointer, _POINTER.as_pointer()))


def _unbox_struct(_struct_type: StructType, instance: Any, unboxer: Any) -> Any:
    """Return the address of the instance's buffer, which lives as long as the instance."""
    buffer = unboxer.pyapi.alloca_buffer()
    status = unboxer.pyapi.get_buffer(instance, buffer)
    pointer = _load_first_word(unboxer.builder, buffer)
    unboxer.pyapi.release_buffer(buffer)
    return extending.NativeValue(pointer, cgutils.is_not_null(unboxer.builder, status))


def _box_struct(_struct_type: StructType, pointer: Any, boxer: Any) -> Any:
    instance = _load_first_word(boxer.builder, pointer)
    boxer.pyapi.incref(instance)
    return instance


extending.lower_getattr_generic(StructType)(_load_field)
extending.lower_setattr_generic(StructType)(_store_field)
extending.unbox(StructType)(_unbox_struct)
extending.box(StructType)(_box_struct)


def _box_argument(context: Any, builder: Any, argument_type: types.Type, value: Any) -> Any:
    """Return a new reference. That to an array is a view which does not own its memory."""
    if not isinstance(argument_type, types.Array):
        return context.get_python_api(builder).from_native_value(argument_type, value)
    array, dtype = context.make_array(argument_type)(context, builder, value), argument_type.dtype
    arguments = (
        _C_INT(argument_type.ndim),
        *(builder.bitcast(array._get_ptr_by_name(each), _POINTER) for each in ("shape", "strides")),
        builder.bitcast(array.data, _POINTER),
        _C_INT(as_dtype(dtype).num),
        _C_INT(as_dtype(dtype).itemsize),
    )
    function_type = ir.FunctionType(_POINTER, [each.type for each in arguments])
    function = cgutils.get_or_insert_function(builder.module, function_type, "numba_ndarray_new")
    return builder.call(function, arguments)


def _load_name(api: Any, name: str) -> Any:
    """Return the interned `name`. With a new string, each look-up would miss the type's cache."""
    builder = api.builder
    variable = cgutils.add_global_variable(builder.module, _POINTER, f"name {name}")
    variable.linkage, variable.initializer = "internal", _POINTER(None)
    with cgutils.if_unlikely(builder, cgutils.is_null(builder, builder.load(variable))):
        intern = cgutils.get_or_insert_function(
            builder.module, ir.FunctionType(_POINTER, [_POINTER]), "PyUnicode_InternFromString"
        )
        text = api.context.insert_const_string(builder.module, name)
        builder.store(builder.call(intern, [text]), variable)
    return builder.load(variable)


def register_python_call(
    type_class: type[StructType], name: str, get_result_type: Callable[[], types.Type]
) -> None:
    """Let kernels call the method `name` through Python, which they hold the lock of."""

    class MethodTemplate(templates.AbstractTemplate):  # type: ignore[misc]
        key = type_class, name

        def generic(self, arguments: Any, keywords: Any) -> Any:
            arguments = map(types.unliteral, arguments)
            signature = templates.signature(get_result_type(), *arguments, recvr=self.this)
            return None if keywords else signature

    def resolve_method(_template: object, struct_type: StructType) -> types.Type:
        return types.BoundFunction(MethodTemplate, struct_type)

    def emit_call(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        api = context.get_python_api(builder)
        instance, *arguments = (
            _box_argument(context, builder, *pair)
            for pair in zip(signature.args, values, strict=True)
        )
        method = api.object_getattr(instance, _load_name(api, name))
        result = api.call_function_objargs(method, arguments)
        for each in (method, instance, *arguments):
            api.decref(each)
        with cgutils.if_unlikely(builder, cgutils.is_null(builder, result)):
            context.call_conv.return_exc(builder)
        if not isinstance(signature.return_type, types.Number | types.Boolean | types.NoneType):
            # The kernel only borrows the result, so the instance keeps it until the next call.
            api.object_setattr(instance, _load_name(api, f"{name} result"), result)
        native = api.to_native_value(signature.return_type, result)
        api.decref(result)
        with cgutils.if_unlikely(builder, native.is_error):
            context.call_conv.return_exc(builder)
        return native.value

    attributes = {"key": type_class, f"resolve_{name}": resolve_method}
    templates.infer_getattr(type(name, (templates.AttributeTemplate,), attributes))
    extending.lower_builtin((type_class, name), type_class, types.VarArg(types.Any))(emit_call)
