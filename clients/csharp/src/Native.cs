using System.Runtime.InteropServices;

namespace Leasehold;

internal enum EventKind : uint { Result, Error, Applied, Committed, Failed, Notice }

internal enum ValueKind : uint { Null, Boolean, Integer, Amount, Text, Bytes, List, Map }

/// <summary><c>LeaseholdEvent</c>.</summary>
[StructLayout(LayoutKind.Sequential)]
internal readonly struct NativeEvent
{
    public readonly EventKind Kind;
    public readonly byte IsSequenceExact;
    public readonly ulong Id, First, Last, Delegation, Sequence, Height;
    public readonly IntPtr Value;
}

/// <summary>The functions of <c>leasehold.h</c>, which documents them.</summary>
internal static unsafe class Native
{
    private const string Library = "leasehold_ffi";
    private const CallingConvention Cdecl = CallingConvention.Cdecl;
    private const UnmanagedType Utf8 = UnmanagedType.LPUTF8Str;

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern IntPtr leasehold_create_client(IntPtr options);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern void leasehold_free_client(IntPtr client);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern byte leasehold_wait_for_freed_clients(uint timeoutMs);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern IntPtr leasehold_get_last_error();

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern ulong leasehold_start_call(IntPtr client, ulong target, [MarshalAs(Utf8)] string method, IntPtr input);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern NativeEvent* leasehold_call(IntPtr client, ulong target, [MarshalAs(Utf8)] string method, IntPtr input, uint timeoutMs);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern void leasehold_release(IntPtr client, ulong id);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern ulong leasehold_submit(IntPtr client, ulong handle, byte* operations, nuint operationsLength, byte* result, nuint resultLength);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern NativeEvent* leasehold_poll_event(IntPtr client, uint timeoutMs);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern IntPtr leasehold_create_boolean([MarshalAs(UnmanagedType.U1)] bool boolean);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern IntPtr leasehold_create_integer(ulong integer);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern IntPtr leasehold_create_text(byte[] text, nuint length);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern IntPtr leasehold_create_bytes(byte[] data, nuint length);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern IntPtr leasehold_create_list();

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern IntPtr leasehold_create_map();

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern void leasehold_append_item(IntPtr list, IntPtr item);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern void leasehold_set_field(IntPtr map, [MarshalAs(Utf8)] string name, IntPtr item);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern void leasehold_free_value(IntPtr value);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern ValueKind leasehold_get_kind(IntPtr value);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern ulong leasehold_get_integer(IntPtr value);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern byte* leasehold_get_bytes(IntPtr value);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern nuint leasehold_get_length(IntPtr value);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern IntPtr leasehold_get_item(IntPtr value, nuint index);

    [DllImport(Library, CallingConvention = Cdecl)]
    public static extern IntPtr leasehold_get_field_name(IntPtr map, nuint index);
}
