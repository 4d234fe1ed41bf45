using System.Collections;
using System.Runtime.InteropServices;
using System.Text;
using static Leasehold.Native;

namespace Leasehold;

/// <summary>
/// A map of the core, with its snake_case names. A value is null, a bool, a ulong, a string, a byte
/// array, an array of values, or <see cref="Fields"/>.
/// </summary>
public sealed class Fields : Dictionary<string, object?>
{
    /// <summary>Returns the default of <typeparamref name="T"/> for a null or absent field.</summary>
    public T Get<T>(string name) => TryGetValue(name, out var value) && value != null ? (T)value : default!;

    public T[] GetList<T>(string name) => Array.ConvertAll(Get<object?[]?>(name) ?? [], item => (T)item!);
}

/// <summary>Converts between .NET values and the core's value trees.</summary>
internal static unsafe class Values
{
    /// <summary>It throws on a lone surrogate, whose replacement would map distinct keys to one record.</summary>
    public static readonly UTF8Encoding StrictUtf8 = new(false, true);

    public static object? ReadValue(IntPtr value)
    {
        var length = (int)leasehold_get_length(value);
        switch (leasehold_get_kind(value))
        {
            case ValueKind.Boolean:
                return leasehold_get_integer(value) != 0;
            case ValueKind.Integer or ValueKind.Amount:
                return leasehold_get_integer(value);
            case ValueKind.Text:
                return StrictUtf8.GetString(leasehold_get_bytes(value), length);
            case ValueKind.Bytes:
                return new ReadOnlySpan<byte>(leasehold_get_bytes(value), length).ToArray();
            case ValueKind.List:
                var items = new object?[length];
                for (var index = 0; index < length; index++)
                    items[index] = ReadValue(leasehold_get_item(value, (nuint)index));
                return items;
            case ValueKind.Map:
                var fields = new Fields();
                for (nuint index = 0; index < (nuint)length; index++)
                    fields[Marshal.PtrToStringUTF8(leasehold_get_field_name(value, index))] = ReadValue(leasehold_get_item(value, index));
                return fields;
            default:
                return null;
        }
    }

    /// <summary>Whether the order of <paramref name="keys"/> depends on hashes, which differ between processes. That of a HashSet or a Dictionary is the order of insertion.</summary>
    private static bool HasUnstableOrder(IEnumerable<string> keys) =>
        keys is ISet<string> and not (HashSet<string> or SortedSet<string>)
        // The type of its Keys is a private iterator.
        || keys.GetType().FullName!.StartsWith("System.Collections.Immutable.ImmutableDictionary`", StringComparison.Ordinal);

    /// <summary>The caller owns the returned tree. An error names the field <paramref name="name"/>.</summary>
    public static IntPtr CreateValue(object? value, string name = "input") => value switch
    {
        null => IntPtr.Zero,
        bool boolean => leasehold_create_boolean(boolean),
        ulong integer => leasehold_create_integer(integer),
        int integer and >= 0 => leasehold_create_integer((ulong)integer),
        TimeSpan duration when duration >= TimeSpan.Zero && name.EndsWith("_ns") =>
            leasehold_create_integer(Math.Min((ulong)duration.Ticks, ulong.MaxValue / 100) * 100),
        TimeSpan duration when duration >= TimeSpan.Zero => leasehold_create_integer((ulong)Math.Ceiling(duration.TotalMilliseconds)),
        string text => CreateText(StrictUtf8.GetBytes(text)),
        byte[] bytes => leasehold_create_bytes(bytes, (nuint)bytes.Length),
        Transaction transaction => CreateValue(transaction.Encoding.ToArray()),
        Fields fields => FillContainer(leasehold_create_map(), map =>
        {
            foreach (var (field, item) in fields)
                if (item != null) leasehold_set_field(map, field, CreateValue(item, field));
        }),
        // A repeated request must equal the first.
        IEnumerable<string> keys when HasUnstableOrder(keys) => CreateValue(keys.OrderBy(key => key, StringComparer.Ordinal), name),
        IEnumerable items => FillContainer(leasehold_create_list(), list =>
        {
            foreach (var item in items) leasehold_append_item(list, CreateValue(item, name));
        }),
        _ => throw new ArgumentOutOfRangeException(name, value, "The value must not be negative."),
    };

    private static IntPtr CreateText(byte[] encoding) => leasehold_create_text(encoding, (nuint)encoding.Length);

    private static IntPtr FillContainer(IntPtr container, Action<IntPtr> fill)
    {
        try
        {
            fill(container);
            return container;
        }
        catch
        {
            leasehold_free_value(container);
            throw;
        }
    }
}
