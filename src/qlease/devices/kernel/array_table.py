"""A set of named arrays that compiled code gets as one pointer.

Numba passes a tuple of arrays by value, which took most of the kernel's run time and compile time. See
journal/data-plane.md.
"""

import operator
from collections.abc import Mapping
from typing import Any, ClassVar

import numba
import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.typing.templates import AttributeTemplate
from numba.extending import (
    NativeValue,
    infer_getattr,
    lower_builtin,
    lower_getattr_generic,
    models,
    register_model,
    unbox,
)
from numba.np.arrayobj import load_item, populate_array
from numpy.typing import NDArray

# An array's entry in the descriptor has its address, and the length of each of up to two dimensions.
_ENTRY_LENGTH = 3
_WORD = ir.IntType(64)


class ArrayTable:
    """A subclass gives the `layout` of its attributes: each one's item type and number of dimensions."""

    _layout: ClassVar[Mapping[str, tuple[np.dtype[Any], int]]]
    _numba_type_: ClassVar["_ArrayTableType"]

    def __init_subclass__(cls, layout: Mapping[str, tuple[np.dtype[Any], int]]) -> None:
        cls._layout = layout
        arrays = {name: _UncheckedArray(numba.from_dtype(dtype), count) for name, (dtype, count) in layout.items()}
        cls._numba_type_ = _ArrayTableType(cls.__name__, arrays)

    def __init__(self) -> None:
        """Each array starts with one zeroed item."""
        self.__dict__["_descriptor"] = descriptor = np.zeros((len(self._layout), _ENTRY_LENGTH), np.int64)
        self.__dict__["descriptor_address"] = descriptor.ctypes.data
        for name, (dtype, dimension_count) in self._layout.items():
            setattr(self, name, np.zeros((1,) * dimension_count, dtype))

    def __setattr__(self, name: str, array: NDArray[Any]) -> None:
        if (array.dtype, array.ndim) != self._layout[name] or not array.flags.c_contiguous:
            raise TypeError(f"{name} must be contiguous and have the type and dimensions {self._layout[name]}")
        self.__dict__[name] = array
        self.__dict__["_descriptor"][list(self._layout).index(name)] = array.ctypes.data, len(array), array.shape[-1]


class _UncheckedArray(types.Array):  # type: ignore[misc]
    """An array whose indices are never negative, which saves a comparison and a load in each access."""

    def __init__(self, dtype: Any, dimension_count: int) -> None:
        super().__init__(dtype, dimension_count, "C", name=f"unchecked_array({dtype}, {dimension_count}d)")


def _load_item(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    (array_type, index_type), (array, index) = signature.args, arguments
    is_tuple = isinstance(index_type, types.BaseTuple)
    items = zip(cgutils.unpack_tuple(builder, index), index_type, strict=True) if is_tuple else [(index, index_type)]
    indices = [context.cast(builder, value, value_type, types.intp) for value, value_type in items]
    assert len(indices) == array_type.ndim, "an index must select one item"
    structure = context.make_array(array_type)(context, builder, array)
    pointer = cgutils.get_item_pointer(context, builder, array_type, structure, indices)
    return load_item(context, builder, array_type, pointer)


class _ArrayTableType(types.Type):  # type: ignore[misc]
    def __init__(self, name: str, arrays: Mapping[str, Any]) -> None:
        self.arrays = arrays
        super().__init__(name)


class _ArrayTableAttributes(AttributeTemplate):  # type: ignore[misc]
    key = _ArrayTableType

    def generic_resolve(self, table: _ArrayTableType, name: str) -> Any:
        return table.arrays.get(name)


def _unbox_table(table: _ArrayTableType, value: Any, context: Any) -> Any:
    address = context.pyapi.object_getattr_string(value, "descriptor_address")
    pointer = context.pyapi.long_as_voidptr(address)
    context.pyapi.decref(address)
    return NativeValue(pointer)


def _load_array(context: Any, builder: Any, table: _ArrayTableType, value: Any, name: str) -> Any:
    """Emit the loads of one entry of the descriptor. The array has no owner, because the table outlives the call."""
    array_type, first = table.arrays[name], _ENTRY_LENGTH * list(table.arrays).index(name)
    words = builder.bitcast(value, _WORD.as_pointer())
    loads = [builder.load(builder.gep(words, [_WORD(first + index)])) for index in range(1 + array_type.ndim)]
    for load in loads:
        # Only Python replaces an array, so LLVM need not repeat a load after each store.
        load.set_metadata("invariant.load", builder.module.add_metadata([]))
    address, *shape = loads
    array = context.make_array(array_type)(context, builder)
    item_size = _WORD(context.get_abi_sizeof(context.get_data_type(array_type.dtype)))
    strides = [*(builder.mul(length, item_size) for length in shape[1:]), item_size]
    populate_array(array, builder.inttoptr(address, array.data.type), shape, strides, item_size, meminfo=None)
    return array._getvalue()


register_model(_UncheckedArray)(models.ArrayModel)
lower_builtin(operator.getitem, _UncheckedArray, types.Integer)(_load_item)
lower_builtin(operator.getitem, _UncheckedArray, types.BaseTuple)(_load_item)
register_model(_ArrayTableType)(models.OpaqueModel)
infer_getattr(_ArrayTableAttributes)
unbox(_ArrayTableType)(_unbox_table)
lower_getattr_generic(_ArrayTableType)(_load_array)
