// The members of Unity's API that the package and its sample use, and a main loop with a synchronization context.

using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Linq;
using System.Reflection;
using System.Threading;

namespace UnityEngine
{
    public sealed class TooltipAttribute : Attribute
    {
        public TooltipAttribute(string tooltip) { }
    }

    public sealed class RequireComponent : Attribute
    {
        public RequireComponent(Type requiredComponent) { }
    }

    public sealed class TextAsset
    {
        public TextAsset(string text) => this.text = text;

        public string text { get; }
    }

    public sealed class GameObject
    {
        internal readonly List<MonoBehaviour> Components = new();

        public bool activeInHierarchy => true;

        public T AddComponent<T>() where T : MonoBehaviour, new()
        {
            var component = new T { gameObject = this };
            Components.Add(component);
            return component;
        }
    }

    public class MonoBehaviour
    {
        private bool isEnabled = true;

        public GameObject gameObject { get; internal set; }

        public bool enabled
        {
            get => isEnabled;
            set
            {
                isEnabled = value;
                if (!value) SendMessage("OnDisable");
            }
        }

        public T GetComponent<T>() => gameObject.Components.OfType<T>().Single();

        public void SendMessage(string methodName) => GetType().GetMethod(methodName, BindingFlags.Instance | BindingFlags.NonPublic).Invoke(this, null);
    }

    public static class Debug
    {
        public static void Log(object message) => Console.WriteLine(SynchronizationContext.Current is MainLoop ? message : $"off the main thread: {message}");

        public static void LogException(Exception exception, MonoBehaviour context) => Log($"exception: {exception.Message}");
    }

    public sealed class MainLoop : SynchronizationContext
    {
        private readonly ConcurrentQueue<Action> callbacks = new();

        public override void Post(SendOrPostCallback callback, object state) => callbacks.Enqueue(() => callback(state));

        public override SynchronizationContext CreateCopy() => this;

        public void RunFrame(MonoBehaviour component)
        {
            while (callbacks.TryDequeue(out var callback)) callback();
            if (component.enabled) component.SendMessage("Update");
            Thread.Sleep(16);
        }
    }
}
